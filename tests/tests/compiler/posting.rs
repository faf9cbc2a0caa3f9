//! Which atomic updates are offered to the runtime for posting.

use crate::{Family, Project};
use lockclock_memory::Operation;
use lockclock_tests::installed;

/// The operations that a file posts, each with its size, and with `last` if a barrier follows at once.
fn posted(project: &Project, command: &str) -> String {
    let assembly = project.shell(&format!("lockclock {command} -fopenmp -S -o -")).success();
    let before_calls =
        assembly.lines().filter_map(|line| Some(line.split_once(", %edx; .weak __lockclock_post")?.0));
    let describe = |before: &str| {
        let code: u32 = before.rsplit('$').next().unwrap().parse().unwrap();
        let operation = Operation::from_code(code as u8).unwrap();
        let last = if code & Operation::IS_LAST == 0 { "" } else { " last" };
        format!("{:?} {}{last}", operation.operator, operation.bytes())
    };
    let mut all = Vec::from_iter(before_calls.map(describe));
    all.sort();
    all.dedup();
    all.join(", ")
}

#[test]
fn only_relaxed_updates_that_commute_and_whose_results_are_unused() {
    let project = Project::new(Family::Gcc);
    for (body, expected) in [
        ("OMP(atomic) *f += v;", "FloatAdd 4"),
        ("OMP(atomic) *d -= v * 3; OMP(atomic) *f += v;", "FloatAdd 4, FloatAdd 8"),
        ("OMP(atomic) *d += v; OMP(atomic) d[n] *= v;", "FloatAdd 8, FloatMultiply 8"),
        ("OMP(atomic) --*i;", "Add 4"),
        ("OMP(atomic) *i |= n; OMP(barrier)", "Or 4 last"),
        ("OMP(atomic) *i |= n; i[1] = 2; OMP(barrier)", "Or 4"),
        (
            "OMP(parallel for reduction(max : v)) for (int k = 0; k < n; k++) v = d[k]; return v;",
            "FloatMax 8 last",
        ),
        (
            "OMP(parallel for reduction(min : n)) for (int k = 0; k < 9; k++) n = i[k]; return n;",
            "SignedMin 4 last",
        ),
        ("OMP(atomic seq_cst) *d += v;", ""),
        ("OMP(atomic release) *i += n;", ""),
        ("OMP(atomic) *d = v - *d;", ""),
        ("OMP(atomic) *d /= v;", ""),
        ("OMP(atomic) *d *= 2; OMP(atomic) d[n] += v;", ""),
        ("OMP(atomic) *f *= 2; OMP(atomic) f[n] += 1;", ""),
        ("OMP(atomic) *i += v;", ""),
        ("OMP(atomic) *f *= v;", ""),
        ("OMP(atomic capture) v = *d += v; return v;", ""),
        ("OMP(atomic capture) { v = *d; *d += 2; } OMP(atomic) d[1] += 3; return v;", ""),
        ("OMP(atomic read) v = *d; OMP(atomic) d[1] += 3; return v;", ""),
        ("return __atomic_sub_fetch(i, 1, __ATOMIC_RELAXED) == 0;", ""),
        (
            "double sum, old = 0; do sum = old + v; while (!__atomic_compare_exchange(d, &old, &sum, 0, 0, 0));",
            "",
        ),
    ] {
        let head = "#define QUOTED(...) _Pragma(#__VA_ARGS__)\n#define OMP(...) QUOTED(omp __VA_ARGS__)
            double update(float *f, double *d, int *i, double v, int n)";
        project.write("update.c", &format!("{head} {{ {body} return 0; }}"));
        for flags in ["-O0", "-O2 -g", "-Os", "-O3 -march=haswell -x c++"] {
            assert_eq!(posted(&project, &format!("cc {flags} update.c")), expected, "{flags}: {body}");
        }
    }
}

#[test]
fn a_merge_of_several_variables_is_offered_if_it_is_understood_and_a_barrier_follows() {
    let project = Project::new(Family::Gcc);
    for (clauses, is_offered) in [
        ("reduction(+ : d, e, f, g, i, l)", true),
        ("reduction(max : d, i) reduction(min : f, l)", true),
        ("reduction(+ : d, e) nowait", false),
        ("reduction(+ : d, longer)", false),
        ("reduction(+ : d) reduction(&& : i)", false),
        ("reduction(+ : d, array[:n])", false),
        ("reduction(+ : d) reduction(mixed : e)", false),
    ] {
        project.write(
            "merge.c",
            &format!(
                "double d, e, array[99]; float f, g; int i; long l; long double longer;
                #pragma omp declare reduction(mixed : double : omp_out += omp_in * omp_out)
                void merge(double *x, int n) {{
                    #pragma omp for {clauses}
                    for (int k = 0; k < n; k++)
                        d += x[k], e += k, f += k, g += x[k], i += x[k], l += x[k], longer += k, array[k] += k;
                }}"
            ),
        );
        for flags in ["-O0", "-O2 -g -fPIC", "-Os -fno-pie", "-O3 -march=haswell"] {
            let assembly = project.shell(&format!("lockclock cc {flags} -fopenmp -S -o - merge.c")).success();
            assert_eq!(assembly.contains("__lockclock_merge"), is_offered, "{flags}: {clauses}");
        }
    }
}

#[test]
fn so_it_is_in_fortran() {
    if installed(&["gfortran"]) {
        let project = Project::new(Family::Gcc);
        let source = "subroutine peak(a, b, n, s)\nreal a(n), s\nreal(8) b(n)
            !$omp parallel do reduction(max : s)\ndo i = 1, n\ns = max(s, a(i))
            !$omp atomic\nb(n - i) = b(n - i) + a(i)\nend do\nend";
        project.write("peak.f90", source);
        for level in ["-O0", "-O3"] {
            assert_eq!(posted(&project, &format!("fc {level} peak.f90")), "FloatAdd 8, FloatMax 4 last");
        }
    }
}

#[test]
fn clang_offers_unused_relaxed_updates_and_the_merges_that_a_barrier_follows() {
    if !installed(&["clang"]) {
        return;
    }
    let project = Project::new(Family::Clang);
    for (body, expected) in [
        ("OMP(atomic) *f += v;", true),
        ("OMP(atomic) *d -= v;", true),
        ("OMP(atomic) --*i;", true),
        ("OMP(atomic) *d = v - *d;", false),
        ("OMP(atomic) *i += v;", false),
        ("OMP(atomic) *d /= v;", false),
        ("OMP(atomic seq_cst) *d += v;", false),
        ("OMP(atomic capture) v = *d += 1; d[1] = v;", false),
        ("OMP(atomic capture) { v = *d; *d += 1; } d[1] = v;", false),
        ("OMP(atomic capture) n = ++*i; i[1] = n;", false),
        ("OMP(parallel reduction(+ : v) reduction(min : n)) v += *d, n = *i;", true),
        ("OMP(parallel) { OMP(for reduction(max : v)) LOOP v = d[k]; *i = 1; }", true),
        ("OMP(parallel) { OMP(for nowait reduction(+ : v)) LOOP v = d[k]; *i = 1; }", false),
        ("OMP(parallel reduction(+ : v) reduction(&& : n)) v += *d, n = *i;", false),
        ("OMP(parallel reduction(+ : d[:n])) d[0] += v;", false),
    ] {
        let source = format!(
            "#define Q(x) _Pragma(#x)\n#define OMP(x) Q(omp x)\n#define LOOP for (int k = 0; k < 9; k++)\n\
             void update(float *f, double *d, int *i, double v, int n) {{ {body} }}"
        );
        let assembly =
            project.shell(&format!("echo '{source}' > u.c; lockclock cc -fopenmp -S u.c -o -")).success();
        let name = if body.contains("reduction") { "merge" } else { "post" };
        assert_eq!(assembly.contains(&format!("callq\t__lockclock_{name}")), expected, "{body}");
    }
}
