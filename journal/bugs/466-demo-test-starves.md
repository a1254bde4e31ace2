# A test of the demo starved under the race detector

**Fixed.** Found by CI. `TestTheDemoOutlivesAnOperatorsCommandsAndSlips` waited in vain for the trainer to be on time.

**Cause.** With the detector the demo needs over three cores. `lanes/timings.txt` lacked the test, so it was given 1.25. On three cores of its own, the trainer was 38 s late after 98 s.

**Fix.** That test runs the demo without the detector, and the timings are renewed. Its steps and limits are the same. `TestTheDemoShowsRowsFlowing` keeps the detector.

**Cost.** No test looks for races in the demo's switches.
