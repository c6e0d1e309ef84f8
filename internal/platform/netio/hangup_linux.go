package netio

import "golang.org/x/sys/unix"

const hangupEvent = unix.POLLRDHUP
