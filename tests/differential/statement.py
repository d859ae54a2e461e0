"""A generated statement, and what may be compared of its outcome."""

from dataclasses import dataclass, field


@dataclass
class Statement:
    category: str
    sql: str
    # Whether ORDER BY determines the order of the rows.
    is_ordered: bool = False
    # Text parameters as (type OID or 0, text). With any, the extended protocol is used.
    parameters: list = field(default_factory=list)
    is_binary: bool = False
    # Whether several rows can fail, so that the first failure depends on the order of execution.
    # Then only the class of the SQLSTATE is compared.
    has_unordered_errors: bool = False
    # Distribution calls run on Kintsugi alone and must succeed.
    is_kintsugi_only: bool = False
