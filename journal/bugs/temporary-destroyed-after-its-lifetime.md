# An interrupted compilation destroyed temporaries after the end of their lifetime

**Found by** CI. AddressSanitizer reported a `stack-use-after-scope` in `SortSetCallInput` during the differential test, whose seeds had passed many times on the same code.

**Cause.** Two things had to meet.

- A compilation on the event loop has a work budget, which also ends after twice its nominal CPU time. `CheckWork` then throws, so on a slow machine an exception can start at any node of any statement. Memory limits and cancellation throw too.
- GCC 12 orders two cleanups wrongly in a branch of `?:`, `&&` or `||`. If an exception interrupts the initialization of an aggregate or an initializer list there, the temporary's lifetime ends first, and its finished members are destroyed afterwards.
  `-fdump-tree-gimple` shows the `CLOBBER(eol)` before the destructors, also without sanitizers. So the optimizer may drop the members' values. In a small example at `-O2` it did not, and no release build is known to have crashed.

**Fix.** `scripts/check_temporaries` looks for that order in the intermediate code of every source file, and `make lint` runs it. It found 13 functions, whose initializations now stand outside the conditional operators.

**A wrong guess.** The first version of the check looked only for the temporary's name after its clobber, and found six functions. An initializer list is destroyed through a pointer, so it missed the other seven.
One of those, `ExtractVolatileArguments`, also failed in a build that compiled each statement of the differential test under several hundred budgets.

**Rejected**, by reasoning. `-fstack-reuse=named_vars` removes the clobbers of temporaries, but enlarges every frame, and in the example the sanitizer's own marks have the same wrong order. Turning off its scope check would hide real bugs.

**Cost.** The check compiles each changed source file once more, without generating code. It shares its cache with clang-tidy.

**Tests.** The check, and `CompilationStopsCleanlyAtEveryBudget`, which fails under AddressSanitizer without the fix.
