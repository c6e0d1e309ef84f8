package main

import (
	"errors"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"
)

// addProfileFlag lets the user profile command.RunE.
func addProfileFlag(command *cobra.Command) {
	path := command.Flags().String("generator-profile", "", "write this process's CPU profile to `FILE`")
	runCommand := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *path == "" {
			return runCommand(command, arguments)
		}
		file, err := os.Create(*path)
		if err != nil {
			return err
		}
		if err = pprof.StartCPUProfile(file); err == nil {
			err = runCommand(command, arguments)
			pprof.StopCPUProfile()
		}
		return errors.Join(err, file.Close())
	}
}
