"""Tests the figures of bench/system."""

import math
import unittest
from pathlib import Path

import metrics
from wabp_run import RunResult


class PercentileTest(unittest.TestCase):
    def test_miss_ranks_above_every_latency(self) -> None:
        on_time = {"outcome": "on_time", "latency_ms": 14.7, "path_delay_ms": 14, "master_latency_us": 20}
        late = on_time | {"outcome": "late", "latency_ms": None}
        runs = [RunResult(Path(), {"faults": [late] * 9 + [on_time] * 991}, {}, {})]
        for latencies, expected_p99 in ((metrics.get_latencies(runs, "latency_ms"), 14.7),
                                        (metrics.get_latencies(runs, "master_latency_us"), 20),
                                        (metrics.get_latencies_above_path_ms(runs), 0.7)):
            self.assertAlmostEqual(metrics.compute_percentile(latencies, 99), expected_p99)
            self.assertEqual(metrics.compute_percentile(latencies, 99.9), math.inf)


if __name__ == "__main__":
    unittest.main()
