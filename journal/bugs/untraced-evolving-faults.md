# Two evolving faults with a trip delay, not traced

**Unconfirmed.** An independent tester (a model) kept these scenarios as leads, without an expected result. Neither has a test, because neither is known to be a bug.

## Seed 200001

The fault of DAL-GRA, which evolves to `bcg` behind a stuck breaker and a saturated CT, is refused as `contradictory_evidence`. The checker finds every promise kept.

```toml
seed = 200001
duration_ms = 810
[grid]
case = "examples/stations/double-busbar"
areas = 1
waveforms = false
[network]
delay_ms = [2, 6]
[protection]
trip_delay_ms = 150
[[event]]
at_ms = 250
action = "fault"
name = "f"
type = "ag"
resistance_ohm = 80
element_name = "DAL-GRA"
local_clear_ms = 30
evolve_to = "bcg"
evolve_after_ms = 102
stuck_breaker = true
ct_saturation = true
[[event]]
at_ms = 310
action = "kill"
target = "standby"
[[event]]
at_ms = 410
action = "fault"
relative_to = "f"
relation = "adjacent"
type = "ag"
resistance_ohm = 0
local_clear_ms = 80
```

## Seed 200189

The fault of EAS-KES trips 348 ms after its inception with a delay of 256 ms, so the delay seems to restart when it evolves after 79 ms. The run is invalid, because the second fault finds the line dead.

```toml
seed = 200189
duration_ms = 1061
[grid]
case = "examples/stations/three-winding"
areas = 1
waveforms = true
[network]
delay_ms = [2, 6]
[protection]
trip_delay_ms = 256
[[event]]
at_ms = 258
action = "fault"
name = "f"
type = "bcg"
resistance_ohm = 5
element_name = "EAS-KES"
local_clear_ms = 261
evolve_to = "ag"
evolve_after_ms = 79
stuck_breaker = true
[[event]]
at_ms = 661
action = "fault"
relative_to = "f"
relation = "same"
type = "bc"
resistance_ohm = 0
local_clear_ms = 60
```
