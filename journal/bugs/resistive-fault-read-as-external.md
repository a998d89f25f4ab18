# A resistive fault of a loaded line read as an external event

- **Found by:** an independent tester (a model), on real processes. 0.7.0 has it too.
- **Symptom:** A ground fault of 1 or 2 pu on a line with 1.5 pu of load was refused at some inception angles: 3 of 40 in the simulator, from waveforms.
- **Cause:** One tick gave an end a reverse direction. The first cycle's mean then counted as the DC offset of a through current, whose bound exceeded the fault for over 200 ms. The voltage's increment is in quadrature with such a current, so:
  - it is almost 0 at the current's crest, and a forward direction bridged only one such tick;
  - the falling current returns the source's stored energy, which made the decaying energy sum positive before the second crest.
- **Fix:** A forward direction holds for as long as the current rises and the voltage's sign and the energy agree. After a forward onset, a falling current cannot raise the sum above 0.
- **Result:** 160 of 160 such faults trip. The 1,350 transient cases are unchanged, with 993 tripped and 2 withheld. Neither 600 pulses before or at an external fault's onset nor 1,210 instrument failures tripped a healthy zone.
  The fault of `RecloseSaturationTest` that saturates a CT within 2 ms now trips after 11 ms, and was refused.
- **Open:** The tester's own waveform is still refused at 2 of 5 angles. Its current steps by 2.8 pu at a zero of the voltage's increment, which no source with an inductance gives, so its first tick has no direction.
  A replay of that waveform, with two sources and 1.5 or 2 pu of load, is refused from the voltage's peak to 3 ms after it: 7 of 20 instants. With 0.1 pu of load, or with one source, all 20 trip.
  `KnownRefusalTest.ResistiveFaultWithoutAVoltageTransientTrips` is expected to fail.
- **Test:** `ResistiveFault.OfALoadedLineTripsAtEveryInceptionAngle`.
