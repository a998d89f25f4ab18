"""An audit of real-process runs that shares no code with src/testbed/checker."""
