package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.Arguments;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.v1.Wire.ProcessName;

/** The names of this machine and this process. */
final class HostNames {
  private static final int MAX_HOST_ID_SIZE = 128;
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private HostNames() {}

  static String readHostId(String configuredId) {
    String hostId =
        configuredId.isEmpty()
            ? System.getenv().getOrDefault("MERIDIAN_HOST_ID", "")
            : configuredId;
    return Arguments.checkText(
        "hostId", hostId.isEmpty() ? readMachineId() : hostId, MAX_HOST_ID_SIZE);
  }

  /**
   * Returns the name by which a host agent identifies this process, or null without Linux's /proc.
   */
  static ProcessName readProcessName() {
    try {
      return ProcessName.newBuilder()
          .setBootId(readBootId())
          .setPidNamespace((Long) Files.getAttribute(Path.of("/proc/self/ns/pid"), "unix:ino"))
          .setPid((int) ProcessHandle.current().pid())
          .build();
    } catch (IOException error) {
      return null;
    }
  }

  private static String readBootId() throws IOException {
    return String.join("", Files.readAllLines(BOOT_ID_FILE));
  }

  private static String readMachineId() {
    try {
      return Files.isReadable(BOOT_ID_FILE)
          ? readBootId()
          : InetAddress.getLocalHost().getHostName();
    } catch (IOException error) {
      return "process-"
          + ProcessHandle.current().pid(); // Only the choice of gateway depends on it.
    }
  }
}
