"""baton up --engine 'python3 -m baton_llama MODEL'"""

import argparse

import torch
from transformers.utils.logging import disable_progress_bar

from baton_engine import serve

from .model import Llama, Options
from .rounding import pin_cpu

parser = argparse.ArgumentParser(prog="python3 -m baton_llama", description="An engine for baton's --engine.")
parser.add_argument("model", help="a name on the Hugging Face Hub, or a folder with such a model")
parser.add_argument("--name", help="what clients ask for; the Hub's or the folder's name unless given")
parser.add_argument("--device", default="cpu", help="such as cuda:0")
parser.add_argument("--dtype", default="float32", choices=["float32", "bfloat16", "float16"])
parser.add_argument("--threads", type=int, default=1, help="for each stage; 1 unless given")
parser.add_argument(
    "--cpu", help="an exact model's instruction set, such as avx512; on x86, avx2 unless given"
)
exactness = parser.add_mutually_exclusive_group()
exactness.add_argument("--exact", action="store_true", help="the default: a failure changes no bit")
exactness.add_argument("--inexact", action="store_true", help="faster, though a failure may change tokens")
parser.add_argument(
    "--revision",
    help="the Hub's branch, tag or commit; for a folder, a name for its weights that spares their digest",
)
parser.add_argument("--listen", metavar="PATH", help="wait for `baton --engine unix:PATH`")
flags = parser.parse_args()

disable_progress_bar()  # the output goes to a log
torch.set_num_threads(flags.threads)
options = Options(
    name=flags.name,
    device=flags.device,
    dtype=flags.dtype,
    exact=not flags.inexact,
    cpu=None if flags.inexact else pin_cpu(flags.cpu),
    revision=flags.revision,
)
serve(lambda stages: Llama(flags.model, stages, options), flags.listen)
