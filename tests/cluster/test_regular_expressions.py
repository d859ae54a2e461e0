"""Regular expressions whose capture groups RE2 would fill otherwise than PostgreSQL."""

import psycopg
import pytest


def test_captures_beside_alternatives_are_refused(module_cluster):
    # PostgreSQL gives {ab,c}; RE2 gives {a,bc}.
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="alternatives"):
        module_cluster.query("SELECT regexp_match('abc', '(a|ab)(bc|c)')")
    assert module_cluster.query("SELECT 'abc' ~ '(a|ab)(bc|c)', regexp_match('abc', '(a)(b*)'), "
                                "regexp_replace('abc', 'a|ab', '-')") == [(True, ["a", "b"], "-c")]
