package raftadapter

import (
	"fmt"
	"log/slog"
)

// raftLogger forwards the Raft library's errors. Its other lines name members by
// ID and report expected races; package replication logs the same events by node name.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (l raftLogger) Error(values ...any)                 { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
