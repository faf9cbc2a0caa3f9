void set(int *flag);

int main(void) {
    int flag = 0;
    set(&flag);
    return !flag;
}
