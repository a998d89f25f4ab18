# The elastic clock crashed programs whose threads started together

**Found by.** A developer, in a test run.

**How it showed.** On a busy host, `wabp status` and `wabp block` died three times in one test run, with a jump to
address 0.

**Cause.** Read in the disassembly, since the crash did not repeat: the preloaded library is built without thread-safe
statics, and cached each original function in one. A second thread could see the guard set before the pointer was
stored. Deployed programs do not load that library.

**Fix.** The cache is an atomic pointer with constant initialization.

**Cost.** None.

**Test.** No deterministic one; the window is a few instructions. `OrderDistributionTest.*` showed it.
