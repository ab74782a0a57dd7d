"""Serve a model written in Python through baton.

Implement Model, Engine and State, and end the program with `serve(MyModel)`. Then run
`baton up --engine 'python3 my_model.py'`.
"""

from .model import (
    Buffer,
    Delta,
    DeltaKind,
    Engine,
    EngineLostError,
    Fields,
    Limits,
    Message,
    Model,
    Parser,
    Sampling,
    Spec,
    State,
    Step,
    StepError,
)
from .server import serve

__all__ = [
    "Buffer",
    "Delta",
    "DeltaKind",
    "Engine",
    "EngineLostError",
    "Fields",
    "Limits",
    "Message",
    "Model",
    "Parser",
    "Sampling",
    "Spec",
    "State",
    "Step",
    "StepError",
    "serve",
]
