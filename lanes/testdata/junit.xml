<?xml version="1.0" encoding="utf-8"?><testsuites name="pytest tests"><testsuite name="pytest" errors="1" failures="2" skipped="2" tests="6" time="0.089">
<testcase classname="test_sample" name="test_passes" time="0.001" />
<testcase classname="test_sample" name="test_fails" time="0.001"><failure message="assert 1 == 2">test_sample.py:5: in test_fails
    def test_fails(): assert 1 == 2
                      ^^^^^^^^^^^^^
E   assert 1 == 2</failure></testcase>
<testcase classname="test_sample" name="test_broken_fixture" time="0.002"><error message="failed on setup with &quot;OSError&quot;">test_sample.py:3: in broken
    def broken(): raise OSError
                  ^^^^^^^^^^^^^
E   OSError</error></testcase>
<testcase classname="test_sample" name="test_skips" time="0.001"><skipped type="pytest.skip" message="no GPU">test_sample.py:7: no GPU</skipped></testcase>
<testcase classname="test_sample" name="test_fails_as_expected" time="0.001"><skipped type="pytest.xfail" message="" /></testcase>
<testcase classname="test_sample" name="test_passes_unexpectedly" time="0.000"><failure message="[XPASS(strict)] ">[XPASS(strict)] </failure></testcase></testsuite></testsuites>