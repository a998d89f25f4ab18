# Three processes of one node raised no `duplicate_node`

- **Found by** an independent tester (a model), by reading; reproduced in a unit test.
- **Cause:** a receiver tracks one spare process. Two displaced each other, so neither overlapped with the accepted one for 100 ms.
- **Fix:** 100 ms of such displacement beside a running process raises the alarm too.
- **Test:** `EndpointTest.ReportsThreeProcessesOfOneNode`.
