# `baton audit` said "promises kept" when it had checked nothing

**Found by** a model tester (report `operator`).

**How it showed.** A run with a wait of 7 s passed if one machine's folder was a symbolic link, or if the fault had a mistyped name, a wrong pid, or neither. A folder that was reached twice gave 906 false violations.

**Cause.** The walk did not follow links, and "no files" was an error only if all folders were empty. A fault that matched no process was silently skipped, and so was one that was meant for all.

**Fix.** Links are followed, and each file is read once. A folder with no records, a copy of a record, a record with no generation, and a covered fault that fits no process are errors. A fault with neither pid nor name hits every process.

A second tester then changed one bit of a record, and the rest of the file passed for the lost tail of a killed process. A file that still ends with its closing entry is now an error, and the report counts those that end early.

A third found three more ways: a record whose first block was zeroed, one of two gateways' records left out, and a fault dated an hour late. Each is now an error. At first any gateway's cut record excused all later steps with no owner, and a fourth tester hid 20 of 21 generations behind one kill. A first stage records whose prompt it took, so that gateway's own record is now demanded.

**Tests.** `TestADamagedRecordIsNotTakenForACutOne`, `TestEveryFolderIsReadOnce`, `TestAVerdictDoesNotRestOnNothing` and `TestACoveredFaultOfEverythingIsChecked`.

**Cost.** None.
