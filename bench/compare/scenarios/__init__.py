"""The measurements of a comparison.

Each module of this package defines `SCENARIOS`, which maps command-line names to functions. A
function gets a system with the parcel data loaded, and returns figures by name: none if the
scenario does not apply to that system.
"""

import importlib
import pkgutil

from system_run import Scenarios


def find_scenarios() -> Scenarios:
    scenarios: Scenarios = {}
    for module in pkgutil.iter_modules(__path__):
        scenarios |= importlib.import_module(f"{__name__}.{module.name}").SCENARIOS
    return scenarios
