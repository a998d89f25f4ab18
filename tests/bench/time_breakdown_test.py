"""Tests the figures of bench/hosts/time_breakdown.py."""

import unittest

import time_breakdown


class MissTest(unittest.TestCase):
    def test_fault_cleared_by_main_protection_is_neither_missed_nor_due(self) -> None:
        faults = [{"outcome": outcome} for outcome in ("on_time", "late", "cleared_by_main", "cleared_by_main")]
        self.assertEqual(time_breakdown.format_misses(faults), "1 of 2, 50.00%")
        self.assertEqual(time_breakdown.format_misses(faults[2:]), "")


if __name__ == "__main__":
    unittest.main()
