# Standard OTEL_ values stopped a gateway

**How it showed.** A model tester set a list of exporters, `NONE` in capitals, or attributes that end in a comma. The gateway exited.

**Cause.** Go's SDK takes one exporter in lower case, and baton made each of its errors fatal.

**Fix.** baton splits the list, in any case. It logs and leaves out an exporter, protocol or attribute that the SDK cannot use. An endpoint that is no URL and a negative size are still errors, since the SDK would send elsewhere or panic.

**Test.** `TestValuesThatTheStandardAllowsAreTaken`.

**Cost.** A misspelt exporter is now only a warning.
