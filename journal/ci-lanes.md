# CI in lanes

CI took 42 minutes on 32 cores. Its stages ran in turn, eleven long end-to-end tests ran alone, and the rest ran eight at a time.
Tests now run in lanes with cores of their own, a process for each top-level test, longest first, admitted by the CPU that each was measured to use.
