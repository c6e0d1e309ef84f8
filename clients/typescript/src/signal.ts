/**
 * Makes each read of signal's state call checkDeadline first, which may abort it. No timer runs while work blocks the
 * event loop, or awaits only promises that are already resolved.
 */
export function addDeadlineCheck(signal: AbortSignal, checkDeadline: () => void): void {
  const describeProperty = (name: keyof AbortSignal) => ({
    get(): unknown {
      checkDeadline();
      return Reflect.get(AbortSignal.prototype, name, signal);
    },
  });
  for (const name of ["aborted", "reason", "throwIfAborted"] as const)
    Object.defineProperty(signal, name, describeProperty(name));
}
