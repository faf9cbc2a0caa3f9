# MKL's inner plans crashed in another thread

- **Found by** a model that tested libraries.
- **Showed as** SIGSEGV in a cosine transform that `main` had prepared.
- **Cause.** A thread's MKL must make a plan before it uses another's, and that step came only before the program's own calls for Fourier transforms.
- **Fix.** It also comes before the trigonometric transforms, the solvers of Helmholtz's equation, and convolutions ([the design](../3340-stand-ins-use-every-argument.md)). Only the first were run.
- **Test.** `privileged/libraries/2_mkls_cosine_transform…`.
- **Cost.** One small plan for each thread and function.
