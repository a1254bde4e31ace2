# Remembering slow machines

On 24 virtual machines, [the publish p99 was 270 to 380 ms](the-full-rate.md#runs-2-to-4-no-collapse-and-no-pass). Slow nodes gave up their groups, took them back within seconds, and were slow again.
