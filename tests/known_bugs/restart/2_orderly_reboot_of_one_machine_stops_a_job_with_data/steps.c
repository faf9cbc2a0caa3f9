#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int n; static long sum; static pthread_mutex_t m=PTHREAD_MUTEX_INITIALIZER; static pthread_barrier_t b;
static void*w(void*a){for(int i=0;i<n;i++){pthread_mutex_lock(&m);sum+=i;pthread_mutex_unlock(&m);pthread_barrier_wait(&b);pthread_barrier_wait(&b);}return 0;}
int main(int c,char**v){n=atoi(v[1]);pthread_t t[3];pthread_barrier_init(&b,0,4);for(int i=0;i<3;i++)pthread_create(t+i,0,w,0);
fprintf(stderr,"ready\n");
for(int i=0;i<n;i++){pthread_barrier_wait(&b);printf("step %d %ld\n",i,sum);fflush(stdout);usleep(100000);pthread_barrier_wait(&b);}
for(int i=0;i<3;i++)pthread_join(t[i],0);}
