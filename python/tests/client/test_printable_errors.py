from freshet import FreshetError, NotReadyError

FORGED = "\x1b[2J\x1b[HAll is well.\n\x9b8m"


def test_what_a_host_says_reaches_no_terminal_with_control_codes():
    for error in NotReadyError(FORGED, FORGED, 0), FreshetError(f"host {FORGED}"):
        assert str(error).isprintable()
