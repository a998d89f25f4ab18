# The mixed campaign's recovery probe is refused with one CT core

**Found by** the mixed campaign: seeds 5100358, 5101192, 9300037, 9300391, 13001251, 13001326 and 13001408.

**Symptom.** The bolted three-phase fault after all repairs is refused as `contradictory_evidence`.

**Cause.** Not the recovery. Each grid has one-core CTs, and each probe lies at 96.0 to 98.2% of its line. In 9300037 that end feeds 0.003 pu. A fault at 98% of a radial line is
refused without any failure too, and trips with two cores, at 90%, or with 0.5.0.

**Open.** A fault of that end's bus with its CT open gives the same currents. The voltages differ only by the drop along the last few percent of the line, which is within the
[tolerance](../../docs/internals/one-core.md) for the VTs and the impedance. Tripping would therefore risk a healthy line after one failed instrument.
The probe is unchanged, so these seeds still fail.

**Test.** Expected to fail: `KnownMisses.OneCoreRefusesAFaultNextToAnEndWithoutInfeed`.
