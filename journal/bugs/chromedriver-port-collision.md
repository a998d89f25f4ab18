# A browser test failed when ChromeDriver's port was in use

**Found by** a run of the full CI: `ScriptedPage.ARefreshDuringAClickKeepsTheLink` timed out after ChromeDriver had printed "IPv4 port not available".

**Cause.** With `--port=0`, ChromeDriver takes a free IPv6 port and then binds the same number for IPv4, which a concurrent test was using.

**Fix.** The test reserves a port in both families with a bound socket, and passes it. Every browser test uses that path.
